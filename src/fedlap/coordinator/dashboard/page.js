// Sign-in and job selection. The token is kept in session storage, and the job in the URL's fragment.

import { Connection } from "./connection.js";
import { clearPage, getElement, renderPage } from "./views.js";

const RENDER_MILLISECONDS = 500;
// A signed token has three base64url parts. Quotes and a `token =` prefix around it are ignored.
const TOKEN_PATTERN = /[\w-]{8,}\.[\w-]+\.[\w-]{8,}/;
let connection = null;

const getSelectedJobId = () => new URLSearchParams(location.hash.slice(1)).get("job")?.slice(0, 200) ?? "";

function updatePage() {
  getElement("sign-in").hidden = Boolean(connection);
  getElement("session").hidden = document.querySelector("main").hidden = !connection;
  if (!connection) return;
  // The job that is shown first stays selected, whatever happens to it or to later jobs.
  const shownJobId = connection.jobs?.selected?.job_id;
  if (shownJobId && !connection.jobId && !connection.answeredJobId) {
    history.replaceState(null, "", `#${new URLSearchParams({ job: shownJobId })}`);
    connection.jobId = shownJobId;
  }
  renderPage(connection);
}

function signIn(token) {
  sessionStorage.token = token;
  const onRefusal = (reason) => signOut(`The cluster refused the token: ${reason}.`);
  connection = new Connection(token, getSelectedJobId(), { onChange: updatePage, onRefusal });
  updatePage();
}

function signOut(reason) {
  sessionStorage.removeItem("token");
  connection?.close();
  connection = null;
  clearPage();
  getElement("sign-in-error").textContent = reason;
  updatePage();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const [token] = getElement("token").value.match(TOKEN_PATTERN) ?? [];
  event.target.reset();
  if (token) signIn(token);
  else signOut("That is not a token. Paste the whole token value of a profile; it starts with eyJ.");
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("job-picker").addEventListener("change", (event) => {
  location.hash = new URLSearchParams({ job: event.target.value });
});
getElement("funnel-attribute").addEventListener("change", (event) => connection.selectFunnelAttribute(event.target.value));
addEventListener("hashchange", () => {
  connection?.selectJob(getSelectedJobId());
  updatePage();
});
document.addEventListener("visibilitychange", updatePage);
setInterval(updatePage, RENDER_MILLISECONDS);

const [storedToken] = sessionStorage.token?.match(TOKEN_PATTERN) ?? [];
if (storedToken) signIn(storedToken);
else updatePage();
