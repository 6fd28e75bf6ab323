/** A whole `sh` block, or one command of a `console` block with the output that the page shows for it. */
export interface Step {
  command: string;
  shown?: string;
}

export function stepsOf(markdown: string): Step[] {
  return [...markdown.matchAll(/^```(sh|console)\n(.*?)^```$/gms)].flatMap(([, kind, text = ""]): Step[] =>
    kind === "sh" ? [{ command: text }] : text.split(/^\$ /m).slice(1).map(promptedStep),
  );
}

function promptedStep(text: string): Step {
  const [command = "", ...output] = text.split("\n");
  return { command, shown: output.join("\n").trim() };
}
