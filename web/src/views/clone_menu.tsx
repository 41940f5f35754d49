import { type Page, makeRepositoryUrl } from "../api";
import { CopyButton, Menu } from "../components/controls";
import { Icon } from "../components/icon";
import { Deferred } from "../components/states";
import { type Child, createElement, setChildren } from "../dom";
import { isCommitId, quoteArgument } from "../format";
import { type ViewContext, shortenRefName } from "../view_context";

export function getCloneUrl(context: ViewContext): string {
  return new URL(`${context.repository.name}.git`, location.href).href;
}

export function Command({ text }: { text: string }) {
  return (
    <div class="command">
      <code>{text.split(" ").map((word, index) => [index > 0 && " ", <span>{word}</span>])}</code>
      <CopyButton label="Copy the command" getText={() => text} />
    </div>
  );
}

function renderChoices(context: ViewContext, commitId: string, profile: string): Child {
  const { repository, revision } = context;
  const isDefault = revision === shortenRefName(repository.default_branch);
  const words = ["weir", "clone", getCloneUrl(context)];
  if (!isDefault) {
    words.push(isCommitId(revision) ? "--revision" : "--branch", revision.replace(/^tags\//, ""));
  }
  words.push(...(profile ? ["--profile", profile] : []));
  const query = profile ? { profile } : { path: context.route.path };
  const subject = profile ? "the profile" : query.path ? "this directory" : "all files";
  return [
    <Command text={words.map(quoteArgument).join(" ")} />,
    <div class="toolbar">
      <span class="grow muted">Download {subject}</span>
      {["zip", "tar.gz"].map((extension) => (
        <a
          class="button"
          href={makeRepositoryUrl(repository.name, `archive/${commitId}.${extension}`, query)}
        >
          <Icon name="download" />
          {extension}
        </a>
      ))}
    </div>,
  ];
}

export function CloneMenu({ context, commitId }: { context: ViewContext; commitId: string }) {
  const load = async () => {
    const profiles = await context.fetch<Page<{ name: string }>>(`profiles/${commitId}`);
    const choices = <div>{renderChoices(context, commitId, "")}</div>;
    const select = (
      <select onChange={() => setChildren(choices, renderChoices(context, commitId, select.value))}>
        <option value="">All files</option>
        {profiles.items.map(({ name }) => (
          <option value={name}>{name}</option>
        ))}
      </select>
    ) as HTMLSelectElement;
    select.ariaLabel = "Profile";
    return [
      <div class="toolbar">
        <strong class="grow">Profile</strong>
        {select}
      </div>,
      choices,
    ];
  };
  return (
    <Menu class="clone" render={() => <Deferred signal={context.signal} load={load} />}>
      Clone
    </Menu>
  );
}
