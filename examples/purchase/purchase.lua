-- Debits a purchase if the card and its token are usable, and the amount fits the daily and the monthly limit.
-- Returns the decision, and the totals of the day and the month.
local freeze_key, revocation_key, limits_key, totals_key = unpack(KEYS)
local day, amount_text, starts_at, expires_at = unpack(ARGV)

-- A terminal's clock can be wrong. A month whose totals have expired, or that has not begun, would have its whole limits again.
local now, margin = tonumber(redis.call('TIME')[1]), 24 * 3600
if now < starts_at - margin or now > expires_at - margin then
  return {'declined: the date is not current', 0, 0}
end

local amount = tonumber(amount_text)
local limits = redis.call('HMGET', limits_key, 'daily', 'monthly')
local totals = redis.call('HMGET', totals_key, day, 'month')
local daily_total, monthly_total = tonumber(totals[1] or 0), tonumber(totals[2] or 0)

local decision = 'approved'
if redis.call('EXISTS', freeze_key) == 1 then
  decision = 'declined: the card is frozen'
elseif redis.call('EXISTS', revocation_key) == 1 then
  decision = 'declined: the token is revoked'
elseif daily_total + amount > tonumber(limits[1] or 0) then
  decision = 'declined: above the daily limit'
elseif monthly_total + amount > tonumber(limits[2] or 0) then
  decision = 'declined: above the monthly limit'
else
  daily_total = redis.call('HINCRBY', totals_key, day, amount_text)
  monthly_total = redis.call('HINCRBY', totals_key, 'month', amount_text)
  redis.call('EXPIREAT', totals_key, expires_at)
end
return {decision, daily_total, monthly_total}
