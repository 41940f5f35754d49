// The commits of a branch, or those that have changed one path.

import type { Commit, Page } from "../api";
import { PersonName, Time, renderPages } from "../components/controls";
import { PathBar } from "../components/path_bar";
import { Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import { formatDate, getSummary, shortenId } from "../format";
import type { ViewContext } from "../view_context";

const PAGE_SIZE = 50;

// Only a path's history has the further fields.
type HistoryItem = Commit & { path?: string; change?: string; old_path?: string | null };

function renderChange({ change, old_path: oldPath }: HistoryItem): Child {
  return [
    change === "added" && <span class="badge added">Added</span>,
    change === "deleted" && <span class="badge removed">Removed</span>,
    oldPath && (
      <span class="badge modified">
        {change === "copied" ? "Copied" : "Renamed"} from {oldPath}
      </span>
    ),
  ];
}

export async function renderCommits(context: ViewContext): Promise<Child> {
  const { id } = await context.fetchCommit();
  const { path } = context.route;
  const endpoint = path ? `history/${id}/${path}` : `commits/${id}`;
  let lastDate = "";
  const renderCommit = (commit: HistoryItem): Child => {
    const date = formatDate(commit.committer.unix_time);
    const heading = date !== lastDate && <h2 class="card-header date">{date}</h2>;
    lastDate = date;
    return [
      heading,
      <div class="row tall">
        <div class="grow">
          <a
            class="plain summary"
            data-row
            href={context.makeUrlAt(commit.id, "commit", commit.path)}
          >
            {getSummary(commit.message)}
          </a>
          <div class="byline">
            <PersonName person={commit.author} />
            <Time unixTime={commit.committer.unix_time} />
            {commit.parents.length > 1 && <span class="badge">Merge</span>}
            {renderChange(commit)}
          </div>
        </div>
        <span class="id">{shortenId(commit.id)}</span>
        {commit.change !== "deleted" && (
          <a class="button" href={context.makeUrlAt(commit.id, "tree", commit.path)}>
            {path ? "This version" : "Browse"}
          </a>
        )}
      </div>,
    ];
  };
  return [
    <PathBar context={context} />,
    await renderPages({
      signal: context.signal,
      class: "card",
      fetchPage: (cursor) =>
        context.fetch<Page<HistoryItem>>(endpoint, { limit: PAGE_SIZE, cursor }),
      renderItem: renderCommit,
      emptyContent: <Notice icon="clock" title="No commit has changed this path" />,
    }),
  ];
}
