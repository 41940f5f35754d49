import { LoadingNotice, describeError } from "../components/states";
import { Fragment, createElement } from "../dom";
import { fetchProvider, startCodeFlow, startSession, takeRenewal } from "../session";

// `failure` is the error of the last attempt, if there was one.
export async function renderSignIn(failure: unknown, handleSuccess: () => void) {
  const alert = <p class="error" role="alert" />;
  const showError = (error: unknown) => {
    alert.textContent = error ? describeError(error) : "";
  };
  showError(failure);
  // A token must still work while the provider's settings cannot be read.
  const provider = await fetchProvider().catch(showError);
  if (provider && takeRenewal()) {
    try {
      await startCodeFlow(provider);
      return <LoadingNotice />;
    } catch (error) {
      showError(error);
    }
  }
  const input = (
    <input id="token" type="password" placeholder="weir1_…" autocomplete="off" required />
  ) as HTMLInputElement;
  const submitToken = (event: Event) => {
    event.preventDefault();
    startSession(input.value.trim()).then(handleSuccess, showError);
  };
  const form = (
    <form onSubmit={submitToken}>
      <label for="token">Access token</label>
      {input}
      <button type="submit" class={provider ? "" : "primary"}>
        Sign in with the token
      </button>
      <p class="muted">An administrator of the cluster creates tokens.</p>
    </form>
  );
  const choices = provider ? (
    <>
      <button
        type="button"
        class="primary"
        onClick={() => startCodeFlow(provider).catch(showError)}
      >
        Sign in with your company account
      </button>
      <details>
        <summary>Use an access token</summary>
        {form}
      </details>
    </>
  ) : (
    form
  );
  return (
    <div class="card sign-in">
      <img src="web/assets/logo.svg" alt="" />
      <h1>Sign in to Weir</h1>
      <p class="muted">{location.host}</p>
      {alert}
      {isSecureContext ? choices : <p class="error">Signing in needs HTTPS. Use an https URL.</p>}
    </div>
  );
}
