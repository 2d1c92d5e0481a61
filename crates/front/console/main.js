// Signing in, and switching between the two pages.

import { request, token } from "./api.js";
import { forgetChanges } from "./change.js";
import { byId } from "./dom.js";
import { forgetWriting } from "./history.js";
import { watchCluster } from "./map.js";
import { openQueryPage } from "./query.js";
import { linked } from "./share.js";

async function signIn() {
  try {
    byId("peer").textContent = `at ${(await request("v1/queries")).peer}`;
  } catch (error) {
    // A cluster that is in trouble has not refused the token, and its page says what the trouble is.
    if (error.status !== 503) return signOut(error.message);
    if (!linked()) location.hash = "#cluster";
  }
  byId("sign-in").hidden = true;
  document.querySelector("nav").hidden = false;
  addEventListener("hashchange", showPage);
  showPage();
  openQueryPage();
}

/** Loading the page again leaves nothing of what the token was shown. */
function signOut(why) {
  token.forget();
  sessionStorage.setItem("why", why);
  location.reload();
}

function showPage() {
  const shown = location.hash === "#cluster" ? "cluster" : "query";
  for (const link of document.querySelectorAll("nav a")) {
    const page = link.hash.slice(1);
    byId(page).hidden = page !== shown;
    link.ariaCurrent = page === shown ? "page" : null;
  }
  watchCluster(shown === "cluster");
}

addEventListener("unauthorized", (event) => signOut(event.detail));
byId("sign-out").addEventListener("click", () => (forgetWriting(), forgetChanges(), signOut("")));
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  if (token.get()) return;
  token.set(byId("token").value.trim());
  byId("token").value = "";
  signIn();
});

if (token.get()) {
  signIn();
} else {
  byId("sign-in-error").textContent = sessionStorage.getItem("why");
  sessionStorage.removeItem("why");
  byId("sign-in").hidden = false;
  byId("token").focus();
}
