import { type Commit, type Entry, type Page, hasStatus } from "../api";
import { CopyButton, PersonName, Time, renderPages } from "../components/controls";
import { Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import { getSummary, shortenId } from "../format";
import type { ViewContext } from "../view_context";
import { type Change, renderFileDiff } from "./file_diff";

const PAGE_SIZE = 50;

// Returns null unless the URL names a file of the commit or of its first parent.
async function findSelectedChange(context: ViewContext, commit: Commit): Promise<Change | null> {
  const { path } = context.route;
  const findEntry = (id: string | undefined) =>
    path && id
      ? context
          .fetch<Entry>(`entry/${id}/${path}`)
          .catch((error: unknown) => (hasStatus(error, 404) ? null : Promise.reject(error)))
      : null;
  const entries = await Promise.all([findEntry(commit.parents[0]), findEntry(commit.id)]);
  const isFile = entries.some(Boolean) && entries.every((entry) => entry?.type !== "directory");
  return isFile ? { path, old: entries[0], new: entries[1] } : null;
}

export async function renderCommit(context: ViewContext): Promise<Child> {
  const commit = await context.fetchCommit();
  const details = commit.message.trim().replace(/^[^\n]*\s*/, "");
  const selectedChange = await findSelectedChange(context, commit);
  const changes = selectedChange
    ? [
        renderFileDiff(context, commit, selectedChange),
        <a class="button" href={context.makeUrlAt(commit.id, "commit")}>
          Show all changes of this commit
        </a>,
      ]
    : await renderPages({
        signal: context.signal,
        fetchPage: (cursor) =>
          context.fetch<Page<Change>>(`changes/${commit.id}`, { limit: PAGE_SIZE, cursor }),
        renderItem: (change) => renderFileDiff(context, commit, change),
        emptyContent: <Notice icon="commit" title="This commit changes no file" />,
      });
  return [
    <div class="card commit">
      <div class="message">
        <div class="toolbar">
          <h1 class="grow">{getSummary(commit.message)}</h1>
          <a class="button" href={context.makeUrlAt(commit.id, "tree")}>
            Browse files
          </a>
        </div>
        {details && <pre>{details}</pre>}
      </div>
      <div class="card-header">
        <PersonName person={commit.author} />
        <Time unixTime={commit.author.unix_time} />
        <span class="grow muted">
          {commit.committer.name !== commit.author.name && `committed by ${commit.committer.name}`}
        </span>
        {commit.parents.length > 0 && (
          <span class="muted">{commit.parents.length > 1 ? "Parents" : "Parent"}</span>
        )}
        {commit.parents.map((id) => (
          <a class="id" href={context.makeUrlAt(id, "commit")}>
            {shortenId(id)}
          </a>
        ))}
        <span class="muted">Commit</span>
        <span class="id">{shortenId(commit.id)}</span>
        <CopyButton label="Copy the commit id" getText={() => commit.id} />
      </div>
    </div>,
    commit.parents.length > 1 && (
      <p class="muted">The changes are those against the first parent.</p>
    ),
    changes,
  ];
}
