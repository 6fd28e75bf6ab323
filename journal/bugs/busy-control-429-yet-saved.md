# A `PUT` was answered 429 and saved

- **Found by** a model testing the limits on requests.
- **It showed** while the control group was flooded. Also `put-429-saved`.
- **Cause:** the request for shards follows the saved policy, and its refusal was passed on.
- **Fix:** any failure after the policy is saved is a 503 that says so.
- **Test:** `TimeLimitTest.aPutThatIsSavedIsNeverSaidToHaveChangedNothing`.
