"""The queue from which the workers of pytest-xdist take their tests."""

from collections import OrderedDict

from xdist.scheduler import LoadScopeScheduling

from runner.durations import plan_batches, read_durations


class LongestFirstScheduler(LoadScopeScheduling):
    """Gives a worker the longest remaining batch whenever that worker is about to run out."""

    def schedule(self) -> None:
        if self.collection is None:
            test_ids = next(iter(self.registered_collections.values()))
            batches = plan_batches(test_ids, read_durations(), self.numnodes)
            self._batch_names = {test_id: batch[0] for batch in batches for test_id in batch}
            # The base class fills these entries, and keeps their order.
            self.workqueue.update((batch[0], OrderedDict()) for batch in batches)
        super().schedule()

    def _reschedule(self, node: object) -> None:
        # A worker starts a test only when it knows the next one, or that there is none.
        if self._pending_of(self.assigned_work[node]) < 2 or not self.workqueue:
            super()._reschedule(node)

    def _split_scope(self, nodeid: str) -> str:
        return self._batch_names[nodeid]
