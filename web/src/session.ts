// The browser's sign-in: the code flow with PKCE (RFC 7636), or a token that the user pastes. Both
// end in a cookie that scripts cannot read. docs/internals/sign-in.md has the routes.

import { RequestError, fetchJson, hasStatus, postJson, sendRequest } from "./api";

export interface Provider {
  issuer: string;
  client_id: string;
  scopes: string;
}

interface PendingSignIn {
  state: string;
  codeVerifier: string;
  returnHash: string;
}

const PENDING_KEY = "weir.pending-sign-in";
// Set while the cookie is from the provider.
const RENEWABLE_KEY = "weir.is-renewable";
const MIN_SESSION_MS = 60_000;

let completionTime: number | null = null;

function getRedirectUri(): string {
  return location.origin + location.pathname;
}

function encodeBase64Url(bytes: Uint8Array): string {
  const text = btoa(String.fromCharCode(...bytes));
  return text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

function generateSecret(): string {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
}

// Returns null if the cluster has none.
export function fetchProvider(): Promise<Provider | null> {
  return fetchJson<Provider>("auth/v1/provider").catch((error: unknown) => {
    if (hasStatus(error, 400)) {
      return null;
    }
    throw error;
  });
}

// Leaves the page for the provider, which returns to the current view.
export async function startCodeFlow(provider: Provider): Promise<void> {
  const endpoint = await fetchJson<{ url: string }>("auth/v1/authorization-endpoint");
  const pending: PendingSignIn = {
    state: generateSecret(),
    codeVerifier: generateSecret(),
    returnHash: location.hash,
  };
  const verifierBytes = new TextEncoder().encode(pending.codeVerifier);
  const digest = await crypto.subtle.digest("SHA-256", verifierBytes);
  const url = new URL(endpoint.url);
  for (const [name, value] of Object.entries({
    response_type: "code",
    client_id: provider.client_id,
    redirect_uri: getRedirectUri(),
    // Nobody would keep a refresh token.
    scope: provider.scopes.replace("offline_access", "").trim().replace(/ +/g, " "),
    state: pending.state,
    code_challenge: encodeBase64Url(new Uint8Array(digest)),
    code_challenge_method: "S256",
  })) {
    url.searchParams.set(name, value);
  }
  sessionStorage.setItem(PENDING_KEY, JSON.stringify(pending));
  location.assign(url);
}

// Does nothing unless the current URL is the provider's response.
export async function finishCodeFlow(): Promise<void> {
  const response = new URLSearchParams(location.search);
  if (!response.has("state")) {
    return;
  }
  const pending: PendingSignIn | null = JSON.parse(sessionStorage.getItem(PENDING_KEY) ?? "null");
  sessionStorage.removeItem(PENDING_KEY);
  history.replaceState(null, "", getRedirectUri() + (pending?.returnHash ?? ""));
  if (pending?.state !== response.get("state")) {
    throw new RequestError(401, "This sign-in did not start in this tab. Sign in again.");
  }
  if (response.has("error")) {
    const cause = response.get("error_description") ?? response.get("error");
    throw new RequestError(401, `The identity provider has refused the sign-in: ${cause}`);
  }
  const { token } = await postJson<{ token: string }>("auth/v1/exchange", {
    code: response.get("code"),
    code_verifier: pending.codeVerifier,
    redirect_uri: getRedirectUri(),
  });
  await startSession(token);
  localStorage.setItem(RENEWABLE_KEY, "true");
  completionTime = Date.now();
}

// Whether an ended session may restart the code flow by itself. It is true once for each completed
// flow, and not just after it, so no failure can cause a redirect loop.
export function takeRenewal(): boolean {
  const isRenewable = localStorage.getItem(RENEWABLE_KEY) !== null;
  localStorage.removeItem(RENEWABLE_KEY);
  return isRenewable && (completionTime === null || Date.now() - completionTime > MIN_SESSION_MS);
}

export async function startSession(token: string): Promise<void> {
  if (!/^[!-~]+$/.test(token)) {
    throw new RequestError(401, "A token starts with weir1_, and has no spaces.");
  }
  const headers = { Authorization: `Bearer ${token}` };
  await sendRequest("auth/v1/session", { method: "POST", headers });
  localStorage.removeItem(RENEWABLE_KEY);
}

export async function endSession(): Promise<void> {
  // A token that an administrator has created stays valid, which is status 400. The cookie goes
  // even if the cluster cannot revoke its token now.
  await sendRequest("auth/v1/token", { method: "DELETE" }).catch(() => undefined);
  await sendRequest("auth/v1/session", { method: "DELETE" });
  localStorage.removeItem(RENEWABLE_KEY);
}
