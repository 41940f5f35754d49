import type { Entry, Page } from "../api";
import { Search, renderPages } from "../components/controls";
import { RevisionMenu } from "../components/path_bar";
import { Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import { getFileName } from "../format";
import { replaceQuery } from "../routes";
import type { ViewContext } from "../view_context";
import { renderEntryLink } from "./tree";

type FoundFile = Entry & { path: string };

function renderMatch(path: string, text: string): Child {
  const name = getFileName(path);
  const namePart = getFileName(text);
  const start = Math.max(name.toLowerCase().indexOf(namePart.toLowerCase()), 0);
  return [
    <span class="muted">{path.slice(0, -name.length)}</span>,
    name.slice(0, start),
    <mark>{name.slice(start, start + namePart.length)}</mark>,
    name.slice(start + namePart.length),
  ];
}

export async function renderFind(context: ViewContext): Promise<Child> {
  const commit = await context.fetchCommit();
  const search = async (text: string, signal: AbortSignal) => {
    replaceQuery({ q: text });
    context.route.query.set("q", text);
    const query = text.replaceAll("\\", "/");
    const notice = (
      <Notice icon="search" title={query ? "No file has such a name" : "Find a file by name"}>
        <p>
          Type any part of its name. <code>props/barrel</code> searches only the directories whose
          path contains <code>props</code>.
        </p>
      </Notice>
    );
    if (!query) {
      return <div class="card">{notice}</div>;
    }
    return renderPages({
      signal,
      class: "card",
      fetchPage: (cursor) =>
        context.fetch<Page<FoundFile>>(`files/${commit.id}`, { query, cursor }, signal),
      renderItem: (file) =>
        renderEntryLink(context, file.path, file, renderMatch(file.path, query)),
      emptyContent: notice,
    });
  };
  const text = context.route.query.get("q") ?? "";
  return (
    <Search label="File name" text={text} signal={context.signal} search={search}>
      <RevisionMenu context={context} />
    </Search>
  );
}
