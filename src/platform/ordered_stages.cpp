#include "platform/ordered_stages.h"

#include <condition_variable>

namespace weir {
namespace {

constexpr size_t kSubmittedStep = 1;
constexpr size_t kPreparedStep = 2;

}  // namespace

// Counts the steps of the items that use one slot. Each item takes a step when it is submitted, one
// when it is prepared, and one in each stage. Thread-safe.
class OrderedStages::Slot {
 public:
  void add_step() {
    const std::scoped_lock lock(mutex_);
    ++step_count_;
    changed_.notify_all();
  }

  // Returns false once the slot is cancelled.
  bool wait_for_steps(size_t step_count) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_cancelled_ || step_count_ >= step_count; });
    return !is_cancelled_;
  }

  void cancel() {
    const std::scoped_lock lock(mutex_);
    is_cancelled_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  size_t step_count_ = 0;
  bool is_cancelled_ = false;
};

OrderedStages::OrderedStages(size_t slot_count, SlotFunction prepare,
                             std::vector<SlotFunction> stages)
    : prepare_(std::move(prepare)), stages_(std::move(stages)), slots_(slot_count) {
  try {
    for (size_t slot = 0; slot < slots_.size(); ++slot) {
      start_thread(&OrderedStages::prepare_items, slot);
    }
    for (size_t stage = 0; stage < stages_.size(); ++stage) {
      start_thread(&OrderedStages::consume_items, stage);
    }
  } catch (...) {
    cancel();
    throw;
  }
}

OrderedStages::~OrderedStages() {
  cancel();
}

size_t OrderedStages::acquire_slot() {
  wait_until_unused(submitted_count_);
  return submitted_count_ % slots_.size();
}

void OrderedStages::submit_item() {
  slots_[submitted_count_++ % slots_.size()].add_step();
}

void OrderedStages::wait_until_idle() {
  for (size_t offset = 0; offset < slots_.size(); ++offset) {
    wait_until_unused(submitted_count_ + offset);
  }
}

void OrderedStages::prepare_items(size_t slot) {
  for (size_t index = slot; wait_for_item(index, kSubmittedStep); index += slots_.size()) {
    prepare_(slot);
    slots_[slot].add_step();
  }
}

void OrderedStages::consume_items(size_t stage) {
  for (size_t index = 0; wait_for_item(index, kPreparedStep); ++index) {
    stages_[stage](index % slots_.size());
    slots_[index % slots_.size()].add_step();
  }
}

void OrderedStages::start_thread(void (OrderedStages::*run)(size_t), size_t argument) {
  threads_.emplace_back([this, run, argument] {
    try {
      (this->*run)(argument);
    } catch (...) {
      std::call_once(first_failure_, [&] { first_error_ = std::current_exception(); });
      cancel();
    }
  });
}

bool OrderedStages::wait_for_item(size_t index, size_t step) {
  const size_t steps_per_item = kPreparedStep + stages_.size();
  const size_t earlier_item_count = index / slots_.size();
  return slots_[index % slots_.size()].wait_for_steps((earlier_item_count * steps_per_item) + step);
}

void OrderedStages::wait_until_unused(size_t index) {
  if (!wait_for_item(index, 0)) {
    std::rethrow_exception(first_error_);
  }
}

void OrderedStages::cancel() {
  std::ranges::for_each(slots_, &Slot::cancel);
}

}  // namespace weir
