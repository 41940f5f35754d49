// The tabs of a repository, and the choice among its views.

import { RequestError } from "../api";
import { Icon, type IconName } from "../components/icon";
import { Notice } from "../components/states";
import { type Child, createElement } from "../dom";
import type { ViewContext } from "../view_context";
import { renderBlame } from "./blame";
import { Command, getCloneUrl } from "./clone_menu";
import { renderCommit } from "./commit";
import { renderCommits } from "./commits";
import { renderFind } from "./find";
import { renderLocks } from "./locks";
import { renderTree } from "./tree";

const TABS: { view: string; label: string; icon: IconName; shortcut: string }[] = [
  { view: "tree", label: "Files", icon: "directory", shortcut: "f" },
  { view: "commits", label: "Commits", icon: "commit", shortcut: "c" },
  { view: "locks", label: "Locks", icon: "lock", shortcut: "l" },
  { view: "find", label: "Find a file", icon: "search", shortcut: "t" },
];

const VIEWS = new Map([
  ["tree", { tab: "tree", render: renderTree }],
  ["blame", { tab: "tree", render: renderBlame }],
  ["commits", { tab: "commits", render: renderCommits }],
  ["commit", { tab: "commits", render: renderCommit }],
  ["locks", { tab: "locks", render: renderLocks }],
  ["find", { tab: "find", render: renderFind }],
]);

export function renderRepositoryTabs(context: ViewContext): Child {
  const currentTab = VIEWS.get(context.route.view)?.tab;
  // From the view of one commit, the tabs lead back to the default branch.
  const revision = context.route.view === "commit" ? "" : context.route.revision;
  return TABS.map(({ view, label, icon, shortcut }) => (
    <a
      href={context.makeUrlAt(view === "locks" ? "" : revision, view)}
      aria-current={view === currentTab && "page"}
      data-shortcut={shortcut}
    >
      <Icon name={icon} />
      {label}
    </a>
  ));
}

export async function renderRepositoryView(context: ViewContext): Promise<Child> {
  const view = VIEWS.get(context.route.view);
  if (!view) {
    throw new RequestError(404, `There is no view "${context.route.view}".`);
  }
  if (context.repository.is_empty && view.tab !== "locks") {
    return (
      <div class="card">
        <Notice icon="repository" title="This repository is empty">
          <p>Push a first branch to it, and load this page again.</p>
          <Command text={`git push ${getCloneUrl(context)} main`} />
        </Notice>
      </div>
    );
  }
  return view.render(context);
}
