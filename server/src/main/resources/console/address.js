// The page and its arguments are in the URL's fragment, which can be bookmarked and is never sent to a server.

/** @param {string} page @param {Record<string, string>} query */
export function address(page, query) {
  return `#${page}?${new URLSearchParams(query)}`;
}

export function currentAddress() {
  const [page, ...query] = location.hash.slice(1).split("?");
  return { page: page || "overview", query: new URLSearchParams(query.join("?")) };
}

/** Goes to an address, or reloads it if it is the current one. @param {string} target */
export function go(target) {
  if (location.hash === target) {
    reload();
  } else {
    location.hash = target;
  }
}

export function reload() {
  dispatchEvent(new HashChangeEvent("hashchange"));
}
