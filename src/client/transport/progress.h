#pragma once

#include <cstdint>
#include <string_view>

namespace weir::client {

enum class TransferPhase { history, blobs, upload };

// Receives the progress of transfers. The methods are called from many threads, and several phases
// can be active at once. This base class ignores everything.
class TransferProgress {
 public:
  virtual ~TransferProgress() = default;

  // Announces `object_count` more objects to be transferred.
  virtual void add_expected(TransferPhase /*phase*/, uint64_t /*object_count*/) {}
  // Reports `object_count` more verified objects and `byte_count` more bytes on the network.
  virtual void add_received(TransferPhase /*phase*/, uint64_t /*object_count*/,
                            uint64_t /*byte_count*/) {}

  // One large blob can take minutes, so its content is also counted in bytes, whether they cross
  // the network or not.
  virtual void add_expected_content(uint64_t /*byte_count*/) {}
  virtual void add_finished_content(uint64_t /*byte_count*/) {}
};

// Receives the progress and the warnings of a command, from many threads. This base class ignores
// everything.
class Progress : public TransferProgress {
 public:
  virtual void add_expected_files(uint64_t /*file_count*/) {}
  virtual void add_finished_files(uint64_t /*file_count*/, uint64_t /*byte_count*/) {}
  // Ends the phase `name`, which began when the previous one ended. Called from one thread only.
  virtual void finish_phase(std::string_view /*name*/) {}
  // Called about once a second for each request that waits in a node's queue.
  virtual void report_queue_position(uint64_t /*position*/) {}
  // Reports something that the user should know and that does not fail the command.
  virtual void warn(std::string_view /*message*/) {}
};

}  // namespace weir::client
