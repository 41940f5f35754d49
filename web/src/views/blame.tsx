import type { Entry, Person } from "../api";
import { Avatar, Time } from "../components/controls";
import { fetchFileText, renderLines, renderTruncationHint } from "../components/file_content";
import { Icon } from "../components/icon";
import { PathBar } from "../components/path_bar";
import { Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import { formatCount, getSummary } from "../format";
import type { ViewContext } from "../view_context";
import { FileCard, renderFileTabs } from "./file";

interface Blame {
  ranges: { start: number; count: number; commit: string; path: string }[];
  commits: Record<string, { author: Person; summary: string }>;
}

export async function renderBlame(context: ViewContext): Promise<Child> {
  const { path } = context.route;
  const { id } = await context.fetchCommit();
  const [blame, text] = await Promise.all([
    context.fetch<Blame>(`blame/${id}/${path}`),
    context
      .fetch<Entry>(`entry/${id}/${path}`)
      .then((entry) => fetchFileText(context, id, path, entry.size ?? 0)),
  ]);
  const rows = text ? renderLines(context, text) : [];
  const renderRange = (range: Blame["ranges"][number]) => {
    const { author, summary } = blame.commits[range.commit];
    const url = context.makeUrlAt(range.commit, "commit", range.path);
    return (
      <div class="blame-range">
        <a class="plain byline" data-row href={url} title={`${author.name}: ${summary}`}>
          <Avatar name={author.name} />
          <span class="grow">{getSummary(summary)}</span>
          <Time unixTime={author.unix_time} />
        </a>
        <div>{rows.slice(range.start - 1, range.start - 1 + range.count)}</div>
      </div>
    );
  };
  const facts = [formatCount(Object.keys(blame.commits).length, "commit")];
  return [
    <PathBar context={context}>
      <a class="button" href={context.makeUrl("commits", path)} data-shortcut="h">
        <Icon name="clock" />
        History
      </a>
    </PathBar>,
    <FileCard context={context} commitId={id} facts={facts} tabs={renderFileTabs(context, "Blame")}>
      {rows.length === 0 && <Notice icon="file" title="This file is empty" />}
      <div class="code">
        {blame.ranges.filter((range) => range.start <= rows.length).map(renderRange)}
      </div>
      {text && renderTruncationHint(text)}
    </FileCard>,
  ];
}
