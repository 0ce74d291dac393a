// The selected node, the selected snapshot and the search are in the URL's fragment, so a view can be shared.

const readParameters = () => new URLSearchParams(location.hash.slice(1));

export const getSelection = (name) => readParameters().get(name);

export function formatSelectionURL(name, value) {
  const parameters = readParameters();
  if (value) parameters.set(name, value);
  else parameters.delete(name);
  return `#${parameters}`;
}

export function setSelection(name, value) {
  // Unlike a navigation to an empty fragment, this does not scroll.
  history.replaceState(null, "", formatSelectionURL(name, value));
  dispatchEvent(new HashChangeEvent("hashchange"));
}
