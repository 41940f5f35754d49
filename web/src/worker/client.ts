import type { WorkerRequest, WorkerResults } from "./messages";

const TIMEOUT_MS = 20_000;

let worker: Worker | null = null;
let lastResult: Promise<unknown> = Promise.resolve();

function runRequest(request: WorkerRequest, signal: AbortSignal): Promise<unknown> {
  return new Promise((resolve) => {
    worker ??= new Worker("web/assets/worker.js");
    const timer = setTimeout(() => terminate(), TIMEOUT_MS);
    const finish = (result: unknown) => {
      clearTimeout(timer);
      signal.removeEventListener("abort", terminate);
      resolve(result);
    };
    const terminate = () => {
      worker?.terminate();
      worker = null;
      finish(null);
    };
    signal.addEventListener("abort", terminate);
    worker.onmessage = (event) => finish(event.data);
    worker.onerror = terminate;
    worker.postMessage(request);
  });
}

// Requests run in order. The result is null if the text cannot be parsed within TIMEOUT_MS.
export function parseInWorker<Request extends WorkerRequest>(
  request: Request,
  signal: AbortSignal,
): Promise<WorkerResults[Request["kind"]] | null> {
  lastResult = lastResult.then(() => (signal.aborted ? null : runRequest(request, signal)));
  return lastResult as Promise<WorkerResults[Request["kind"]] | null>;
}
