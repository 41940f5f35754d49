// One changed file of a commit.

import { type Commit, type Entry, makeRawUrl } from "../api";
import { Picture, highlightCells, isImagePath } from "../components/file_content";
import { loadInto } from "../components/states";
import { type Child, createElement, setChildren } from "../dom";
import { formatBytes, formatCount, getFileName, shortenId } from "../format";
import type { ViewContext } from "../view_context";

// A longer diff waits for a click, since a page has many.
const MAX_AUTOMATIC_LINE_COUNT = 1500;
const LINE_CLASSES: Record<string, string> = { "+": "added", "-": "removed", "\\": "note" };

export interface Change {
  path: string;
  old: Entry | null;
  new: Entry | null;
}

interface Hunk {
  old_start: number;
  old_count: number;
  new_start: number;
  new_count: number;
  text: string;
}

function splitHunk(hunk: Hunk): string[] {
  return hunk.text.replace(/\r?\n$/, "").split(/\r?\n/);
}

function renderHunk(hunk: Hunk, path: string, signal: AbortSignal): Child {
  let oldNumber = hunk.old_start;
  let newNumber = hunk.new_start;
  const cells: HTMLElement[] = [];
  const rows = splitHunk(hunk).map((line) => {
    const origin = line[0];
    const cell = <code>{line.slice(1)}</code>;
    cells.push(...(origin === "\\" ? [] : [cell]));
    return (
      <div class={`line ${LINE_CLASSES[origin] ?? ""}`}>
        <span class="number">{" -".includes(origin) && oldNumber++}</span>
        <span class="number">{" +".includes(origin) && newNumber++}</span>
        <span class="origin">{origin}</span>
        {cell}
      </div>
    );
  });
  highlightCells(cells, path, signal);
  const range = `@@ -${hunk.old_start},${hunk.old_count} +${hunk.new_start},${hunk.new_count} @@`;
  return [<div class="hunk">{range}</div>, rows];
}

// `statistics` receives the counts of the changed lines.
async function renderDifference(
  context: ViewContext,
  commit: Commit,
  change: Change,
  statistics: HTMLElement,
): Promise<Child> {
  const { path } = change;
  const versions = [
    { label: "Before", entry: change.old, commitId: commit.parents[0] },
    { label: "After", entry: change.new, commitId: commit.id },
  ].flatMap(({ label, entry, commitId }) =>
    entry ? { label, entry, url: makeRawUrl(context.repository.name, commitId, path) } : [],
  );
  if (change.old && change.old.id === change.new?.id) {
    return (
      <p class="hint">
        {change.old.mode === change.new.mode
          ? "This file equals that of the first parent."
          : `Only the mode has changed, from ${change.old.mode} to ${change.new.mode}.`}
      </p>
    );
  }
  if (versions.some(({ entry }) => entry.type === "submodule")) {
    const states = versions.map(({ entry }) => `${entry.type} ${shortenId(entry.id)}`);
    return <p class="hint">{states.join(" → ")}</p>;
  }
  if (isImagePath(path) && versions.every(({ entry }) => entry.type === "file")) {
    return (
      <div class="pictures">
        {versions.map(({ label, entry, url }) => (
          <Picture url={url} size={entry.size ?? 0} label={label} />
        ))}
      </div>
    );
  }
  const diff = await context.fetch<{ kind: string; hunks: Hunk[] }>(`diff/${commit.id}/${path}`);
  if (diff.kind !== "text") {
    return (
      <p class="hint">
        {diff.kind === "binary" ? "This file is binary." : "This file is too large to compare."}
        {versions.map(({ label, entry, url }) => (
          <a class="button" href={url} download={getFileName(path)}>
            Download {label.toLowerCase()}, {formatBytes(entry.size ?? 0)}
          </a>
        ))}
      </p>
    );
  }
  const lines = diff.hunks.flatMap(splitHunk);
  const countLines = (origin: string) => lines.filter((line) => line[0] === origin).length;
  setChildren(statistics, [<ins>+{countLines("+")}</ins>, " ", <del>−{countLines("-")}</del>]);
  const body = <div class="code" />;
  const showHunks = () =>
    setChildren(
      body,
      diff.hunks.map((hunk) => renderHunk(hunk, path, context.signal)),
    );
  if (lines.length > MAX_AUTOMATIC_LINE_COUNT) {
    body.append(
      <button type="button" class="more" onClick={showHunks}>
        Show {formatCount(lines.length, "line")}
      </button>,
    );
  } else {
    showHunks();
  }
  return lines.length > 0 ? body : <p class="hint">This file is empty.</p>;
}

// It loads its content when it comes near the viewport.
export function renderFileDiff(context: ViewContext, commit: Commit, change: Change): HTMLElement {
  const body = <div class="diff-body" />;
  const statistics = <span class="statistics" />;
  const observer = new IntersectionObserver(
    (entries) => {
      if (entries.some((entry) => entry.isIntersecting)) {
        observer.disconnect();
        loadInto(body, context.signal, () => renderDifference(context, commit, change, statistics));
      }
    },
    { rootMargin: "600px" },
  );
  observer.observe(body);
  const kind = !change.old ? "added" : !change.new ? "removed" : "modified";
  const commitId = change.new ? commit.id : commit.parents[0];
  return (
    <details class="card diff" open>
      <summary class="card-header" data-row>
        <span class={`badge ${kind}`}>{kind}</span>
        <code class="grow">{change.path}</code>
        {statistics}
        <a class="button" href={context.makeUrlAt(commitId, "tree", change.path)}>
          View
        </a>
      </summary>
      {body}
    </details>
  );
}
