// Tells a scheduler when a thread waits for the network, so that other work can use its slot.

#pragma once

namespace weir {

// While it exists, it is notified of every BlockingScope on the thread that constructed it.
// Listeners nest, and must be destroyed on that thread in reverse order of construction.
class BlockingListener {
 public:
  BlockingListener();
  BlockingListener(BlockingListener&&) = delete;
  virtual ~BlockingListener();

 private:
  friend class BlockingScope;

  virtual void handle_block() = 0;
  virtual void handle_unblock() = 0;

  BlockingListener* const outer_;
};

// Marks a wait on the current thread. Of nested scopes, only the outermost is reported.
class BlockingScope {
 public:
  BlockingScope();
  BlockingScope(BlockingScope&&) = delete;
  ~BlockingScope();
};

}  // namespace weir
