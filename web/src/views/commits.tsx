import type { Commit, Page } from "../api";
import { PersonName, Time, renderPages } from "../components/controls";
import { PathBar } from "../components/path_bar";
import { Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import { formatDate, getSummary, shortenId } from "../format";
import type { ViewContext } from "../view_context";

const PAGE_SIZE = 50;

export async function renderCommits(context: ViewContext): Promise<Child> {
  const { id } = await context.fetchCommit();
  let lastDate = "";
  const renderCommit = (commit: Commit): Child => {
    const date = formatDate(commit.committer.unix_time);
    const heading = date !== lastDate && <h2 class="card-header date">{date}</h2>;
    lastDate = date;
    return [
      heading,
      <div class="row tall">
        <div class="grow">
          <a class="plain summary" data-row href={context.makeUrlAt(commit.id, "commit")}>
            {getSummary(commit.message)}
          </a>
          <div class="byline">
            <PersonName person={commit.author} />
            <Time unixTime={commit.committer.unix_time} />
            {commit.parents.length > 1 && <span class="badge">Merge</span>}
          </div>
        </div>
        <span class="id">{shortenId(commit.id)}</span>
        <a class="button" href={context.makeUrlAt(commit.id, "tree")}>
          Browse
        </a>
      </div>,
    ];
  };
  return [
    <PathBar context={context} />,
    await renderPages({
      signal: context.signal,
      class: "card",
      fetchPage: (cursor) =>
        context.fetch<Page<Commit>>(`commits/${id}`, { limit: PAGE_SIZE, cursor }),
      renderItem: renderCommit,
      emptyContent: <Notice icon="clock" title="No commit has changed this path" />,
    }),
  ];
}
