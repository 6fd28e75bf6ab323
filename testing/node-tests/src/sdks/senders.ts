import RudderAnalytics from "@rudderstack/rudder-sdk-node";
import { Analytics as SegmentAnalytics } from "@segment/analytics-node";

export interface Identity {
  userId: string;
  anonymousId: string;
  traits?: { email: string };
}

export interface Sender {
  /** Settles when the SDK has delivered the event, or has given up. */
  identify(identity: Identity): Promise<void>;
  flush(): Promise<unknown>;
}

function settled(send: (callback: (error?: unknown) => void) => void): Promise<void> {
  return new Promise((resolve, reject) => send((error) => (error ? reject(error) : resolve())));
}

/** Each SDK is given an address and a key. Its batching and retries are left as they come. */
function segment(settings: ConstructorParameters<typeof SegmentAnalytics>[0]): Sender {
  const sdk = new SegmentAnalytics(settings);
  return {
    identify: (identity) => settled((callback) => sdk.identify(identity, callback)),
    flush: () => sdk.flush(),
  };
}

export const SENDERS: Record<string, (url: string, writeKey: string) => Sender> = {
  segment: (host, writeKey) => segment({ host, writeKey }),
  "segment-keyed": (host, writeKey) => segment({ host, path: `/v1/keyed/${writeKey}/batch`, writeKey }),
  rudderstack(url, writeKey) {
    const sdk = new RudderAnalytics(writeKey, { dataPlaneUrl: url, logLevel: "error" });
    return {
      identify: (identity) => settled((callback) => sdk.identify(identity, callback)),
      flush: () => sdk.flush(),
    };
  },
};
