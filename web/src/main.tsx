// Shows the view that the URL names, and again whenever the URL changes.

import { type Caller, RequestError, fetchJson, hasStatus } from "./api";
import { Icon } from "./components/icon";
import { loadInto } from "./components/states";
import { type Child, createElement, setChildren } from "./dom";
import { shortenId } from "./format";
import { applyStoredTheme, renderHeader } from "./header";
import { installKeyboardHandler } from "./keyboard";
import { CLUSTER_URL, parseRoute } from "./routes";
import { finishCodeFlow } from "./session";
import { ViewContext } from "./view_context";
import { renderCluster } from "./views/cluster";
import { renderRepositories } from "./views/repositories";
import { renderRepositoryTabs, renderRepositoryView } from "./views/repository";
import { renderSignIn } from "./views/sign_in";

const header = <header />;
const main = <main tabindex="-1" />;
let viewController = new AbortController();

function renderClusterTabs(caller: Caller): Child {
  const isClusterView = location.hash === CLUSTER_URL;
  return [
    <a href="#/" aria-current={!isClusterView && "page"}>
      <Icon name="repository" />
      Repositories
    </a>,
    caller.is_administrator && (
      <a href={CLUSTER_URL} aria-current={isClusterView && "page"}>
        <Icon name="server" />
        Cluster
      </a>
    ),
  ];
}

async function renderView(signal: AbortSignal, signInFailure: unknown): Promise<Child> {
  let caller: Caller;
  try {
    caller = await fetchJson("browse/v1/repositories", { signal });
  } catch (error) {
    if (!hasStatus(error, 401)) {
      throw error;
    }
    document.title = "Sign in · Weir";
    setChildren(header, renderHeader(null, "", null));
    const hadToken = error instanceof Error && /expired|revoked/.test(error.message);
    const failure = signInFailure ?? (hadToken && "Your session has ended. Sign in again.");
    return renderSignIn(failure, showView);
  }
  const route = parseRoute(location.hash);
  const repository = caller.items.find(({ name }) => name === route.repository);
  const titleParts = [route.path, shortenId(route.revision), repository?.name, "Weir"];
  document.title = titleParts.filter(Boolean).join(" · ");
  if (repository) {
    const context = new ViewContext(caller, repository, route, signal);
    setChildren(header, renderHeader(caller, repository.name, renderRepositoryTabs(context)));
    return renderRepositoryView(context);
  }
  setChildren(header, renderHeader(caller, "", renderClusterTabs(caller)));
  if (location.hash === CLUSTER_URL) {
    return renderCluster(signal);
  }
  if (route.repository) {
    const message = `"${route.repository}" does not exist, or ${caller.identity} may not read it.`;
    throw new RequestError(403, message);
  }
  return renderRepositories(caller);
}

async function showView(signInFailure?: unknown): Promise<void> {
  viewController.abort();
  viewController = new AbortController();
  const { signal } = viewController;
  await loadInto(main, signal, () => renderView(signal, signInFailure));
  if (!signal.aborted) {
    const field = main.querySelector<HTMLElement>(".search input, .sign-in :is(.primary, input)");
    (field ?? main).focus({ preventScroll: true });
    scrollTo(0, history.state?.scrollY ?? 0);
    main.querySelector(".selected")?.scrollIntoView({ block: "center" });
  }
}

function closeOtherMenus(event: Event): void {
  for (const menu of document.querySelectorAll<HTMLDetailsElement>("details.menu[open]")) {
    menu.open = event.composedPath().includes(menu);
  }
}

// The browser would restore the position before the view has loaded.
function saveScrollPosition(): void {
  history.replaceState({ scrollY }, "");
}

applyStoredTheme();
installKeyboardHandler();
setChildren(header, renderHeader(null, "", null));
document.body.append(header, main);
document.addEventListener("click", closeOtherMenus);
document.addEventListener("click", saveScrollPosition);
addEventListener("hashchange", () => showView());
finishCodeFlow().then(showView, showView);
