// The WorkingTree of a mount.
//
// Safety argument. The command decides, under Git's index lock, what happens to each staged or
// edited path. The mount process then changes the files, the pending index and a record of the
// intended move of HEAD in one transaction, and refuses if a file has changed since that decision.
// The command moves HEAD and clears the record. While the record exists, Git cannot read the index,
// and the next command completes the move.
//
// The command compares the content that the process names with each version stamp, and never reads
// that file through the mount: the kernel updates its cache only after the process has replied.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/workspace/working_tree.h"

namespace weir::client {

class VirtualWorkingTree final : public WorkingTree {
 public:
  // The arguments must outlive it.
  VirtualWorkingTree(LocalRepository& repository, ObjectFetcher& fetcher)
      : repository_(repository), fetcher_(fetcher) {}

  CheckoutResult check_out(const CheckoutTarget& target, const CheckoutOptions& options) override;
  void complete_interrupted_checkout() override;

 private:
  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
};

}  // namespace weir::client
