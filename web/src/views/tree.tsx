// Any path of a revision: a directory, a file or a submodule.

import type { Commit, Entry, Page } from "../api";
import { PersonName, Time, renderPages } from "../components/controls";
import { fetchFileText } from "../components/file_content";
import { Icon } from "../components/icon";
import { renderMarkdown } from "../components/markdown";
import { PathBar } from "../components/path_bar";
import { Deferred, Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import { formatBytes, getSummary, joinPath, shortenId } from "../format";
import type { ViewContext } from "../view_context";
import { CloneMenu } from "./clone_menu";
import { renderFile } from "./file";

const PAGE_SIZE = 500;

type NamedEntry = Entry & { name: string };

export function renderEntryLink(context: ViewContext, path: string, entry: Entry, label: Child) {
  return (
    <a class="row" data-row href={context.makeUrl("tree", path)}>
      <Icon name={entry.type} />
      <span class="grow">{label}</span>
      <span class="muted numeric">{entry.size !== null && formatBytes(entry.size)}</span>
    </a>
  );
}

function renderCommitLine(context: ViewContext, commit: Commit) {
  const url = context.makeUrlAt(commit.id, "commit");
  return (
    <div class="card-header">
      <PersonName person={commit.author} />
      <a class="grow plain" href={url}>
        {getSummary(commit.message)}
      </a>
      <a class="id" href={url}>
        {shortenId(commit.id)}
      </a>
      <Time unixTime={commit.committer.unix_time} />
    </div>
  );
}

function renderReadme(context: ViewContext, commitId: string, entry: NamedEntry) {
  const path = joinPath(context.route.path, entry.name);
  const load = async () => {
    const text = await fetchFileText(context, commitId, path, entry.size ?? 0);
    return renderMarkdown(context, commitId, path, text?.lines.join("\n") ?? "");
  };
  return (
    <div class="card">
      <div class="card-header">
        <Icon name="file" />
        <a class="plain" href={context.makeUrl("tree", path)}>
          <strong>{entry.name}</strong>
        </a>
      </div>
      <Deferred signal={context.signal} load={load} />
    </div>
  );
}

async function renderDirectory(context: ViewContext, commit: Commit): Promise<Child> {
  const { path } = context.route;
  let readme: NamedEntry | undefined;
  const fetchPage = async (cursor: string | null) => {
    const query = { limit: PAGE_SIZE, cursor };
    const page = await context.fetch<Page<NamedEntry>>(`tree/${commit.id}/${path}`, query);
    readme ??= page.items.find(
      (entry) => entry.type === "file" && /^readme\.md$/i.test(entry.name),
    );
    // Several pages stay in Git's order, or each would start with its own directories.
    if (cursor === null && page.next_cursor === null) {
      page.items.sort((left, right) => Number(right.size === null) - Number(left.size === null));
    }
    return page;
  };
  const rows = await renderPages({
    signal: context.signal,
    fetchPage,
    renderItem: (entry) => renderEntryLink(context, joinPath(path, entry.name), entry, entry.name),
    emptyContent: <Notice icon="directory" title="This commit has no files" />,
  });
  return [
    <div class="card">
      {!path && renderCommitLine(context, commit)}
      {rows}
    </div>,
    readme && renderReadme(context, commit.id, readme),
  ];
}

function renderSubmodule(entry: Entry) {
  return (
    <div class="card">
      <Notice icon="submodule" title="This is a submodule">
        <p>
          It is commit <code>{entry.id}</code> of the repository that <code>.gitmodules</code>{" "}
          names.
        </p>
      </Notice>
    </div>
  );
}

export async function renderTree(context: ViewContext): Promise<Child> {
  const { path } = context.route;
  const commit = await context.fetchCommit();
  const entry = path ? await context.fetch<Entry>(`entry/${commit.id}/${path}`) : null;
  const isDirectory = entry === null || entry.type === "directory";
  return [
    <PathBar context={context}>
      <a class="button" href={context.makeUrlAt(commit.id, "tree", path)} data-shortcut="y">
        Permalink
      </a>
      <a class="button" href={context.makeUrl("commits", path)} data-shortcut="h">
        <Icon name="clock" />
        History
      </a>
      {isDirectory && <CloneMenu context={context} commitId={commit.id} />}
    </PathBar>,
    isDirectory
      ? await renderDirectory(context, commit)
      : entry.type === "submodule"
        ? renderSubmodule(entry)
        : await renderFile(context, commit.id, entry),
  ];
}
