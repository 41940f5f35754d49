// The bar above a view of a path: the choice of a revision, and a link to each directory.

import type { Page } from "../api";
import { type Child, createElement } from "../dom";
import { isCommitId, shortenId } from "../format";
import { type ViewContext, shortenRefName } from "../view_context";
import { Menu, Search, renderPages } from "./controls";
import { Icon, type IconName } from "./icon";

export function RevisionMenu({ context }: { context: ViewContext }) {
  const { view, path, query } = context.route;
  const renderLink = (revision: string, icon: IconName, label = revision) => (
    <a class="row" data-row href={context.makeUrlAt(revision, view, path, { q: query.get("q") })}>
      <Icon name={icon} />
      <span class="grow">{label}</span>
      {revision === context.revision && <Icon name="check" />}
    </a>
  );
  const renderRef = ({ name }: { name: string }) =>
    name.startsWith("refs/tags/")
      ? renderLink(shortenRefName(name), "tag", name.slice("refs/tags/".length))
      : renderLink(shortenRefName(name), "branch");
  const search = async (text: string, signal: AbortSignal) =>
    isCommitId(text)
      ? renderLink(text, "commit", `Commit ${shortenId(text)}`)
      : renderPages({
          signal,
          fetchPage: (cursor) =>
            context.fetch<Page<{ name: string }>>("refs", { query: text, cursor }, signal),
          renderItem: renderRef,
          emptyContent: <p class="hint">No branch or tag matches. A commit needs its full id.</p>,
        });
  const isCommit = isCommitId(context.revision);
  return (
    <Menu
      class="revisions"
      shortcut="w"
      render={() => (
        <Search label="Branch, tag or commit id" text="" signal={context.signal} search={search} />
      )}
    >
      <Icon name={isCommit ? "commit" : context.revision.startsWith("tags/") ? "tag" : "branch"} />
      <span class="grow">{shortenId(context.revision).replace(/^tags\//, "")}</span>
    </Menu>
  );
}

export function PathBar({ context, children }: { context: ViewContext; children?: Child }) {
  const names = context.route.path.split("/").filter(Boolean);
  const links = [context.repository.name, ...names].map((name, index) => [
    index > 0 && <span class="separator">/</span>,
    index === names.length ? (
      <strong>{name}</strong>
    ) : (
      <a
        href={context.makeUrl("tree", names.slice(0, index).join("/"))}
        data-shortcut={index === names.length - 1 && "u"}
      >
        {name}
      </a>
    ),
  ]);
  return (
    <div class="toolbar">
      <RevisionMenu context={context} />
      <h1 class="path">{links}</h1>
      {children}
    </div>
  );
}
