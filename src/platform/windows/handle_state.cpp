#include "platform/windows/handle_state.h"

#include <unordered_map>

namespace weir {
namespace {

struct HandleStateTable {
  std::mutex mutex;
  std::unordered_map<int, HandleState> states;
};

// It is never destroyed, since static objects close files at exit.
HandleStateTable& get_table() {
  static auto* const table = new HandleStateTable();
  return *table;
}

}  // namespace

HandleState& get_handle_state(const File& file) {
  const std::scoped_lock lock(get_table().mutex);
  return get_table().states[file.get_descriptor()];
}

void mark_as_socket(int descriptor) {
  const std::scoped_lock lock(get_table().mutex);
  get_table().states[descriptor].is_socket = true;
}

bool erase_handle_state(int descriptor) {
  std::unique_lock lock(get_table().mutex);
  const auto node = get_table().states.extract(descriptor);
  lock.unlock();  // The state's own descriptors call this function.
  return node && node.mapped().is_socket;
}

void set_directory_lock(const File& directory, DirectoryLock lock) {
  const std::scoped_lock table_lock(get_table().mutex);
  DirectoryLock& stored = get_table().states[directory.get_descriptor()].directory_lock;
  // A swap closes no descriptor while the mutex is held.
  std::swap(stored.pipe_name, lock.pipe_name);
  std::swap(stored.pipe, lock.pipe);
}

std::vector<std::string> list_directory_locks() {
  const std::scoped_lock lock(get_table().mutex);
  std::vector<std::string> names;
  for (const auto& [descriptor, state] : get_table().states) {
    if (state.directory_lock.pipe.is_open()) {
      names.push_back(state.directory_lock.pipe_name);
    }
  }
  return names;
}

}  // namespace weir
