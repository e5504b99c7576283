// Usage: node provider.mjs NODE_MODULES ISSUER
// An OpenID provider on port 443, with `certificate.pem` and `key.pem`. Any password is valid. A user is disabled while
// the file `disabled-NAME` exists.
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:https";

const [modules, issuer] = process.argv.slice(2);
const { default: Provider } = await import(`${modules}/oidc-provider/lib/index.js`);
const provider = new Provider(issuer, {
  clients: [
    {
      client_id: "weir",
      client_secret: "secret: with+symbols",
      application_type: "native",
      redirect_uris: ["http://127.0.0.1/callback"],
      grant_types: ["authorization_code", "refresh_token", "urn:ietf:params:oauth:grant-type:device_code"],
    },
  ],
  claims: { email: ["email"], profile: ["groups"] },
  features: { deviceFlow: { enabled: true } },
  pkce: { required: () => true },
  rotateRefreshToken: true,
  findAccount(_, id) {
    const claims = () => ({ sub: id, email: `${id}@example.com`, groups: ["Field", "Canteen"] });
    return existsSync(`disabled-${id}`) ? undefined : { accountId: id, claims };
  },
});
createServer({ cert: readFileSync("certificate.pem"), key: readFileSync("key.pem") }, provider.callback()).listen(443);
