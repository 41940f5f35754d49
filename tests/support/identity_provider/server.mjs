// Runs oidc-provider on ADDRESS, and prints its issuer. POST /control changes its accounts and
// keys, starts an outage, or signs any claims.
// Usage: node server.mjs ADDRESS PACKAGE_DIRECTORY CERTIFICATE_FILE KEY_FILE REDIRECT_URI...

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { createRequire } from "node:module";
import { json } from "node:stream/consumers";

const [address, packageDirectory, certificateFile, keyFile] = process.argv.slice(2);
const require = createRequire(`${packageDirectory}/`);
const { default: Provider } = await import(require.resolve("oidc-provider"));
const jose = require("jose");

const DAY_SECONDS = 86400;
const DEVICE_GRANT = "urn:ietf:params:oauth:grant-type:device_code";
const redirectUris = process.argv.slice(6);
const accounts = new Map();
const requestCounts = {};
let issuer, signingKey, handleProviderRequest;
let isDown = false;

async function generateKey(algorithm = "RS256") {
  const { privateKey } = await jose.generateKeyPair(algorithm, { extractable: true });
  return { privateKey, algorithm, id: randomUUID() };
}

// A provider's keys are fixed, so a rotation replaces it. Its in-memory sessions and grants stay.
async function rotateKey() {
  signingKey = await generateKey();
  const provider = new Provider(issuer, {
    jwks: { keys: [{ ...(await jose.exportJWK(signingKey.privateKey)), kid: signingKey.id }] },
    clients: [
      {
        client_id: "weir",
        token_endpoint_auth_method: "none",
        grant_types: [DEVICE_GRANT, "refresh_token", "authorization_code"],
        response_types: ["code"],
        redirect_uris: redirectUris,
      },
    ],
    features: { deviceFlow: { enabled: true }, revocation: { enabled: true } },
    claims: { email: ["email", "email_verified"], profile: ["groups"] },
    conformIdTokenClaims: false,
    cookies: { keys: ["test"] },
    rotateRefreshToken: true,
    ttl: { IdToken: 3600, RefreshToken: DAY_SECONDS, Grant: DAY_SECONDS, Session: DAY_SECONDS },
    findAccount: (context, subject) =>
      accounts.get(subject) && {
        accountId: subject,
        claims: () => ({ sub: subject, ...accounts.get(subject) }),
      },
  });
  provider.use(async (context, next) => {
    await next();
    if (context.path === "/device/auth") {
      context.body.interval = 1; // The default of 5 s would slow every test.
    }
  });
  handleProviderRequest = provider.callback();
}

const actions = {
  // Null claims disable the account.
  set_account: ({ subject, claims }) => void accounts.set(subject, claims),
  set_outage: (request) => void (isDown = request.is_down),
  rotate_key: rotateKey,
  get_request_counts: () => requestCounts,
  async sign({ claim_sets: claimSets, uses_foreign_key: usesForeignKey }) {
    const key = usesForeignKey ? await generateKey() : signingKey;
    const header = { alg: key.algorithm, kid: signingKey.id };
    return Promise.all(
      claimSets.map((claims) =>
        new jose.SignJWT(claims).setProtectedHeader(header).sign(key.privateKey),
      ),
    );
  },
};

const tlsOptions = { cert: readFileSync(certificateFile), key: readFileSync(keyFile) };
const server = createServer(tlsOptions, async (request, response) => {
  requestCounts[request.url] = (requestCounts[request.url] ?? 0) + 1;
  if (request.url === "/control") {
    const body = await json(request);
    response.end(JSON.stringify((await actions[body.action](body)) ?? null));
  } else if (isDown) {
    response.writeHead(503).end("down for maintenance");
  } else {
    handleProviderRequest(request, response);
  }
});
server.listen(0, address, async () => {
  issuer = `https://${address}:${server.address().port}`;
  await rotateKey();
  console.log(`issuer ${issuer}`);
});
// The process ends with its parent, which holds the other end of this pipe.
process.stdin.on("end", () => process.exit()).resume();
