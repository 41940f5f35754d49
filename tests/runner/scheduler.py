"""The queue from which the workers of pytest-xdist take their tests."""

from collections import OrderedDict

from xdist.scheduler import LoadScopeScheduling
from xdist.workermanage import WorkerController

from runner.durations import plan_batches, read_durations

CASE_FILE = "tests/cases/test_cases.py"


class LongestFirstScheduler(LoadScopeScheduling):
    """Gives a worker the longest remaining batch whenever that worker is about to run out.

    The cases mostly wait, so --case-workers of the workers run only those. The general workers
    take a case only when nothing else is left.
    """

    def schedule(self) -> None:
        if self.collection is None:
            self._general_worker_count = max(1, self.numnodes - self.config.option.case_workers)
            test_ids = next(iter(self.registered_collections.values()))
            batches = plan_batches(test_ids, read_durations(), self._general_worker_count)
            self._batch_names = {test_id: batch[0] for batch in batches for test_id in batch}
            # The base class fills these entries, and keeps their order.
            self.workqueue.update((batch[0], OrderedDict()) for batch in batches)
        super().schedule()

    def _assign_work_unit(self, node: WorkerController) -> None:
        is_general = self.nodes.index(node) < self._general_worker_count
        names = (name for name in self.workqueue if name.startswith(CASE_FILE) != is_general)
        if preferred_name := next(names, None):
            self.workqueue.move_to_end(preferred_name, last=False)
        elif not is_general:
            node.shutdown()
            return
        super()._assign_work_unit(node)

    def _reschedule(self, node: WorkerController) -> None:
        # A worker starts a test only when it knows the next one, or that there is none.
        if self._pending_of(self.assigned_work[node]) < 2 or not self.workqueue:
            super()._reschedule(node)

    def _split_scope(self, nodeid: str) -> str:
        return self._batch_names[nodeid]
