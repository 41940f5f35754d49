// What a part of the page shows while it has no content: loading, empty, or failed.

import { RequestError } from "../api";
import { type Child, createElement, setChildren } from "../dom";
import { Icon, type IconName } from "./icon";

// The title and the remedy for each HTTP status.
const ERROR_TEXTS: Record<number, [string, string]> = {
  0: ["No connection", "Check your network or VPN, or open another node of the cluster."],
  400: ["This cannot be shown", "Check the address."],
  401: ["Your session has ended", "Sign in again to return to this page."],
  403: ["You have no access", "Ask an administrator of the cluster for it."],
  404: ["Not found", "Check the address. The path may exist only in another branch or commit."],
  410: ["This commit has expired", "No branch or tag has kept it. Choose a current branch."],
  413: ["Too large to show", "Use a workspace for it."],
  429: ["The node is busy", "Try again in a few seconds, or open another node."],
  503: ["The node cannot answer now", "Try again, or open another node of the cluster."],
};

export function describeError(error: unknown): string {
  const message = error instanceof Error ? error.message : String(error);
  return message.charAt(0).toUpperCase() + message.slice(1);
}

export function Notice(props: { icon: IconName; title: string; children?: Child }) {
  return (
    <div class="notice">
      <Icon name={props.icon} />
      <h2>{props.title}</h2>
      {props.children}
    </div>
  );
}

export function ErrorNotice({ error, retry }: { error: unknown; retry: () => void }) {
  const status =
    error instanceof RequestError ? error.status : error instanceof URIError ? 400 : -1;
  const [title, remedy] = ERROR_TEXTS[status] ?? [
    "The request has failed",
    "Try again. If it keeps failing, give this message to an administrator.",
  ];
  const isPermanent = [400, 403, 404, 410, 413].includes(status);
  return (
    <div role="alert">
      <Notice icon="warning" title={title}>
        <p>{remedy}</p>
        <p class="detail">{describeError(error)}</p>
        {!isPermanent && (
          <button type="button" onClick={status === 401 ? () => location.reload() : retry}>
            {status === 401 ? "Sign in" : "Try again"}
          </button>
        )}
      </Notice>
    </div>
  );
}

// The style sheet shows the spinner and then the text after a delay.
export function LoadingNotice() {
  return (
    <output class="loading">
      <span class="spinner" aria-label="Loading" />
      <span class="slow">The node is slow. Keep waiting, or open another node of the cluster.</span>
    </output>
  );
}

// Fills `container` with the result of `load`, or with its error.
export async function loadInto(
  container: HTMLElement,
  signal: AbortSignal,
  load: () => Promise<Child>,
): Promise<void> {
  setChildren(container, <LoadingNotice />);
  const content = await load().catch((error: unknown) => (
    <ErrorNotice error={error} retry={() => loadInto(container, signal, load)} />
  ));
  if (!signal.aborted) {
    setChildren(container, content);
  }
}

export function Deferred({ signal, load }: { signal: AbortSignal; load: () => Promise<Child> }) {
  const container = <div />;
  loadInto(container, signal, load);
  return container;
}
